# A token with a prefix could read any key by defining a fact

**Found by** the project's own manual, which advised against it. An independent tester (a model) then read another retailer's cost with the manual's `writer-rates` token, through a fact `rate/peek` with the cost function.

**Cause.** An absent `--function` meant every function, and a function reads any key.

**Fix.** A token with `--prefix` and no `--function` cannot define or redefine a fact, by any call. Limiting a function's reads to its definer's prefixes would need the scope in every stored fact.

**Cost.** Such a token needs replacing if it defines facts.

**Test.** `TokenLimitsTest`.
