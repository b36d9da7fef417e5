package dev.factd.cli.transfer;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;

enum FileFormat {
  CSV,
  JSONL;

  static Optional<FileFormat> findByExtension(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "csv", "tsv" -> Optional.of(CSV);
      case "jsonl", "ndjson", "json" -> Optional.of(JSONL);
      default -> Optional.empty();
    };
  }
}
