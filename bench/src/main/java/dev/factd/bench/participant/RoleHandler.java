package dev.factd.bench.participant;

import dev.factd.bench.control.Message;
import java.io.IOException;

/** The behavior of one role. Called on the participant's request thread. */
interface RoleHandler extends AutoCloseable {
  /** Returns the count for {@link Message.Done}. The first request is {@link Message.Settings}. */
  long handleRequest(Message.Request request) throws IOException, InterruptedException;

  /** Stops the role and closes its files. */
  @Override
  void close() throws IOException;
}
