package dev.factd.transport;

import dev.factd.transport.incarnation.IncarnationTable;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What all connections of one transport share. Every component is thread-safe. */
record TransportContext(
    TransportConfig config,
    IncarnationTable incarnations,
    RevertDetector revertDetector,
    ClusterUid clusterUid,
    FrameReceiver receiver,
    EventLoop barrierLoop,
    EventLoopGroup ioLoops,
    AtomicReference<@Nullable GroupThreads> groupThreads,
    ChannelGroup openChannels,
    List<PeerListener> listeners,
    AtomicLong flushIntervalNanos,
    FailureLog failureLog) {}
