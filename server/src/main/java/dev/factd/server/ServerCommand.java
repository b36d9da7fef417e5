package dev.factd.server;

import dev.factd.server.config.ConfigurationDefaults;
import dev.factd.server.config.ServerOptions;
import dev.factd.server.recovery.RecoveryRefusedException;
import dev.factd.server.runtime.DataDirectory;
import dev.factd.server.runtime.FatalErrors;
import dev.factd.server.runtime.HeapTarget;
import dev.factd.server.runtime.NonBlockingLogStream;
import dev.factd.transport.ThreadPriority;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.FileSystemException;
import java.security.GeneralSecurityException;
import java.util.concurrent.Callable;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * {@code factd server}. On SIGTERM it only hands over its leaderships: everything acknowledged is
 * already durable, and every start takes the recovery path.
 */
@Command(
    name = "server",
    description = "Runs one node until the process gets a signal, or the node is removed.",
    sortOptions = false,
    defaultValueProvider = ConfigurationDefaults.class)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ServerCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ServerOptions options;

  /** The calling thread only starts the node, whose groups lack a replica meanwhile. */
  public static void raiseStartPriority() {
    ThreadPriority.raiseCurrentThread();
  }

  @Override
  public Integer call() throws InterruptedException {
    try {
      options.validate();
      if (!DataDirectory.isInitialized(options.dataDirectory)) {
        options.validateFounding();
      }
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    HeapTarget.applyDefault();
    // slf4j-simple writes to System.err on the calling thread, which may be an event loop.
    System.setErr(
        new PrintStream(NonBlockingLogStream.STANDARD_ERROR, false, System.err.charset()));
    // gRPC logs through java.util.logging.
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> FatalErrors.haltProcess(error));
    try {
      return new Server(options).run();
    } catch (IOException | GeneralSecurityException e) {
      // The message of a FileSystemException may be only a path.
      String cause = e instanceof FileSystemException ? e.toString() : e.getMessage();
      spec.commandLine().getErr().println("Cannot start node " + options.nodeId + ": " + cause);
      return e instanceof RecoveryRefusedException ? ExitCode.USAGE : ExitCode.SOFTWARE;
    } finally {
      NonBlockingLogStream.STANDARD_ERROR.drainBuffer();
    }
  }
}
