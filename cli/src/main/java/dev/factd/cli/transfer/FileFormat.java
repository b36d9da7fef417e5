package dev.factd.cli.transfer;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;

enum FileFormat {
  CSV,
  /** CSV whose delimiter, in an export, is a tab. */
  TSV,
  JSONL;

  static Optional<FileFormat> findByExtension(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "csv" -> Optional.of(CSV);
      case "tsv" -> Optional.of(TSV);
      case "jsonl", "ndjson", "json" -> Optional.of(JSONL);
      default -> Optional.empty();
    };
  }
}
