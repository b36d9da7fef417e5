package dev.factd.testsupport;

/**
 * The failure of the assertion that shows an open bug. The bug's test has the annotation
 * {@code @ExpectedToFail(value = "...", withExceptions = OpenBugException.class)}, so any other
 * failure, such as one of its set-up, fails the build.
 */
public final class OpenBugException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private OpenBugException(AssertionError cause) {
    super(cause.getMessage(), cause);
  }

  /**
   * Runs {@code assertion}, and throws its {@link AssertionError} as an {@code OpenBugException}.
   * Compute the actual value beforehand, because a helper's own assertion would count as the bug.
   */
  public static void assertBugIsFixed(Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError e) {
      throw new OpenBugException(e);
    }
  }
}
