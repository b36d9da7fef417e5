package dev.factd.server.config;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Supplies the options that have no flag: {@code --node-id} comes from the environment variable
 * {@code FACTD_NODE_ID}, or else from the key {@code node-id} of the configuration file.
 */
public final class ConfigurationDefaults implements IDefaultValueProvider {
  static final String FILE_OPTION = "--config";

  /** These may lose data, and a file or a variable would apply them to every later start. */
  private static final Set<String> FLAG_ONLY_OPTIONS = Set.of("--trust-disk", "--force-members");

  /** Shell syntax. A node that took it literally would start on a new, empty directory. */
  private static final Pattern UNEXPANDED_PATH = Pattern.compile("^\\s*$|^[\"'~$]|\\s#");

  private final Map<String, String> environment;

  public ConfigurationDefaults() {
    this(System.getenv());
  }

  ConfigurationDefaults(Map<String, String> environment) {
    this.environment = environment;
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
      return null;
    }
    String value = findValue(option);
    if (value != null && FLAG_ONLY_OPTIONS.contains(option.longestName())) {
      throw new ParameterException(
          option.command().commandLine(),
          option.longestName() + " is for one start, so it is accepted only as a flag");
    }
    if (value != null && option.type() == Path.class && UNEXPANDED_PATH.matcher(value).find()) {
      throw new ParameterException(
          option.command().commandLine(),
          "%s is '%s', but a path in a variable or the configuration file is taken literally. It must not be empty, quoted, start with ~ or $, or have a # comment"
              .formatted(option.longestName().substring(2), value));
    }
    return value;
  }

  private @Nullable String findValue(OptionSpec option) {
    String variable = getVariable(option.longestName());
    if (variable != null) {
      return variable;
    }
    Path flagValue = option.command().findOption(FILE_OPTION).getValue();
    String file = flagValue == null ? getVariable(FILE_OPTION) : flagValue.toString();
    if (file == null) {
      return null;
    }
    String value = readFile(option.command(), file).getProperty(option.longestName().substring(2));
    return value == null ? null : value.strip();
  }

  private @Nullable String getVariable(String optionName) {
    String name = "FACTD_" + optionName.substring(2).toUpperCase(Locale.ROOT).replace('-', '_');
    String value = environment.get(name);
    // Kubernetes sets FACTD_HTTP_PORT to this form if a service is named factd-http.
    return value != null && name.endsWith("_PORT") && value.startsWith("tcp://") ? null : value;
  }

  private static Properties readFile(CommandSpec command, String file) {
    Properties properties =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            if (containsKey(key) && !value.equals(get(key))) {
              throw new ParameterException(
                  command.commandLine(),
                  "Key '" + key + "' has two values in the configuration file " + file);
            }
            return super.put(key, value);
          }
        };
    try {
      properties.load(new StringReader(Files.readString(Path.of(file)).replace("\uFEFF", "")));
    } catch (IOException | IllegalArgumentException e) {
      throw new ParameterException(
          command.commandLine(), "Cannot read the configuration file " + file + ": " + e);
    }
    for (String key : properties.stringPropertyNames()) {
      if (!command.optionsMap().containsKey("--" + key) || FILE_OPTION.equals("--" + key)) {
        throw new ParameterException(
            command.commandLine(), "Unknown key '" + key + "' in the configuration file " + file);
      }
    }
    return properties;
  }
}
