package dev.factd.connectortests;

import java.nio.file.Path;

/** PEM files. {@code serverFile} has a certificate that {@code caFile} has signed, and its key. */
record TlsFiles(Path caFile, Path serverFile) {}
