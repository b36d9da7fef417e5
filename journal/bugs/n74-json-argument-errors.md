# N74: with `--json`, an invalid argument was reported as text

**Found by** an independent tester (a model).

**Symptom.** `lookup --json --wait 5 KEY` printed two lines of text.

**Cause.** Errors before and during parsing did not look for the option.

**Fix.** All errors go through `ErrorReporter.printFailure`, which also escapes control characters. JSON output now escapes U+007F to U+009F.

**Cost.** Such errors are JSON with `--json`.

**Test.** `MainTest.invalidArgumentGivesAJsonError` and `errorHasNoControlCharacter`.
