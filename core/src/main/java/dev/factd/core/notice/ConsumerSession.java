package dev.factd.core.notice;

import dev.factd.core.api.Session;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.ConsumerHello;

/** One consumer's stream to this node. Instances are compared by identity. */
public final class ConsumerSession {
  final ConsumerHello hello;
  final Session.Sink<ConsumeResponse> sink;

  public ConsumerSession(ConsumerHello hello, Session.Sink<ConsumeResponse> sink) {
    this.hello = hello;
    this.sink = sink;
  }

  public String getSubscription() {
    return hello.getSubscription();
  }
}
