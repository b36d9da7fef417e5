# Where the time goes at full size

**Question.** On 24 servers, half of a storm's facts were repaired in 3 to 5 s and the last in 18 to 54 s ([scale-live.md](scale-live.md)). That run had no measured split of the servers' time.
What do the servers of release 0.6.0 do until 90% of them have finished, and why are the last ones last? One machine cannot answer it: `fulwood-10x-live.json` needs about 480 GiB, and the tail comes from differences between machines.
