// The only file that includes CLI11, which compiles slowly.

#include "cli/command_line.h"

#include <CLI/CLI.hpp>
#include <span>

#include "common/version.h"
#include "config/config_file.h"

namespace dodeca {
namespace {

std::string get_group_summary(const std::string& group) {
  const std::map<std::string, std::string> summaries = {
      {"maintenance", "Take nodes or racks out of service safely"},
      {"rebalance", "Move pieces to new nodes"},
      {"monitor", "Run, add or remove a monitor"},
      {"node", "Format, run, list or retire storage nodes"},
      {"rack", "Rename a rack"},
      {"gateway", "Run an S3 gateway"},
      {"config", "Show or change the cluster's settings"},
      {"key", "Manage S3 access keys"},
      {"user", "Manage the users of S3, and their limits"},
      {"bucket", "Show the usage of buckets, or set a quota"},
      {"object", "Inspect an object"},
      {"cluster", "Create or upgrade a cluster, or rotate its secret"},
      {"generate", "Print the manual page, the completion or the reference"},
      {"local", "Run a whole cluster on this machine"}};
  return summaries.contains(group) ? summaries.at(group) : "";
}

std::string format_example(const Command& command) { return "Example:\n  " + get_example(command); }

void add_parameter(CLI::App& app, const Parameter& parameter) {
  const std::string description = describe_parameter(parameter);
  if (parameter.type == ValueType::kFlag) {
    app.add_flag(get_flag_name(parameter))->description(description)->disable_flag_override();
    return;
  }
  CLI::Option* option = app.add_option(get_flag_name(parameter))->description(description);
  if (!parameter.is_positional) option->type_name(get_type_name(parameter.type));
  if (parameter.occurrence == Occurrence::kRepeated) option->take_all();
}

void add_json_flag(CLI::App& app) {
  add_parameter(app, {"json", ValueType::kFlag, "Print the result or the error as JSON"});
}

CLI::App& get_or_add_group(CLI::App& root, const std::string& name, const Command& first_command) {
  for (CLI::App* group : root.get_subcommands(nullptr)) {
    if (group->get_name() == name) return *group;
  }
  CLI::App& group = *root.add_subcommand(name, get_group_summary(name));
  add_json_flag(group);
  group.footer(format_example(first_command));
  return group;
}

const CLI::App* add_command(CLI::App& root, const Command& command) {
  const std::size_t separator = command.path.find(' ');
  CLI::App& parent = separator == std::string::npos
                         ? root
                         : get_or_add_group(root, command.path.substr(0, separator), command);
  CLI::App& app = *parent.add_subcommand(command.path.substr(separator + 1), command.summary);
  for (const Parameter& parameter : list_parameters(command)) add_parameter(app, parameter);
  add_json_flag(app);
  app.footer(format_example(command));
  return &app;
}

// Also finds a flag that precedes the command.
std::vector<std::string> get_values(const CLI::App* app, const std::string& flag_name) {
  for (; app != nullptr; app = app->get_parent()) {
    const CLI::Option* option = app->get_option_no_throw(flag_name);
    if (option != nullptr && option->count() > 0) return option->results();
  }
  return {};
}

Result<Arguments> collect_arguments(const CLI::App& app, const Command& command) {
  Arguments arguments;
  arguments.set_defaults(command.parameters);
  for (const Parameter& parameter : command.parameters) {
    std::vector<std::string> values = get_values(&app, get_flag_name(parameter));
    for (const std::string& value : values) {
      if (const Status status = validate_value(parameter, value); !status) {
        return make_error(ErrorCode::kInvalidArgument, "{}: {}", get_flag_name(parameter),
                          status.error().message);
      }
    }
    arguments.set_values(parameter.name, std::move(values));
  }
  const std::vector<std::string> config_paths = get_values(&app, "--config");
  if (command.has_config_file && !config_paths.empty()) {
    Result<Arguments> file_arguments = load_config_file(config_paths.back(), command.parameters);
    DODECA_RETURN_IF_ERROR(file_arguments);
    arguments.merge_missing(std::move(*file_arguments));
  }
  for (const Parameter& parameter : command.parameters) {
    for (const std::string& other : parameter.required_parameters) {
      if (!arguments.is_specified(parameter.name) || arguments.is_specified(other)) continue;
      return make_error(ErrorCode::kInvalidArgument, "{} is set, but {} is not",
                        get_config_key(parameter), get_config_key({other}));
    }
    if (parameter.occurrence != Occurrence::kRequired || arguments.is_specified(parameter.name)) {
      continue;
    }
    const std::string alternative =
        fmt::format(", or the key \"{}\" in {}", get_config_key(parameter),
                    config_paths.empty() ? "the --config file" : config_paths.back());
    return make_error(ErrorCode::kInvalidArgument, "{} is required{}\n{}", get_flag_name(parameter),
                      command.has_config_file ? alternative : "", format_example(command));
  }
  if (command.validate != nullptr) DODECA_RETURN_IF_ERROR(command.validate(arguments));
  return arguments;
}

Report make_config_report(const Command& command, const Arguments& arguments) {
  Report report;
  for (const Parameter& parameter : command.parameters) {
    if (!arguments.is_specified(parameter.name)) continue;
    const std::string key = get_config_key(parameter);
    report.json[key] = parameter.occurrence == Occurrence::kRepeated
                           ? Json(arguments.get_list(parameter.name))
                           : Json(arguments.get_text(parameter.name));
    report.add_line("{}: {}", key, fmt::join(arguments.get_list(parameter.name), ", "));
  }
  return report;
}

Result<Report> run_command(const CLI::App& app, const Command& command) {
  try {
    const Result<Arguments> arguments = collect_arguments(app, command);
    DODECA_RETURN_IF_ERROR(arguments);
    if (!get_values(&app, "--check-config").empty()) return make_config_report(command, *arguments);
    return command.run(*arguments);
  } catch (const std::filesystem::filesystem_error& error) {
    return make_error(ErrorCode::kIoError, "{}", error.what());
  }
}

Failure make_usage_error(const CLI::App& root, std::string_view message) {
  std::string path = root.get_name();
  for (const CLI::App* app = &root; !app->get_subcommands().empty();) {
    app = app->get_subcommands().front();
    path += " " + app->get_name();
  }
  return make_error(ErrorCode::kInvalidArgument, "{}\nFor usage, run: {} --help", message, path);
}

// CLI11 reads "--name=" as "--name", and would take the next word as its value.
std::vector<std::string> separate_empty_values(const std::vector<std::string>& words) {
  std::vector<std::string> separated_words;
  const auto flags_end = std::ranges::find(words, "--");
  for (const std::string& word : std::span(words.begin(), flags_end)) {
    separated_words.push_back(word);
    if (word.size() <= 3 || !word.starts_with("--") || word.find('=') != word.size() - 1) continue;
    separated_words.back().pop_back();
    separated_words.emplace_back();
  }
  separated_words.insert(separated_words.end(), flags_end, words.end());
  return separated_words;
}

// An unquoted empty variable leaves an option without its value, and CLI11 then takes the next
// flag.
Status check_option_values(const CLI::App& app, const std::vector<std::string>& words) {
  const auto find_option = [&](const std::string& name) {
    return name.starts_with("--") ? app.get_option_no_throw(name) : nullptr;
  };
  for (std::size_t index = 0; index + 1 < words.size() && words[index] != "--"; ++index) {
    const CLI::Option* option = find_option(words[index]);
    if (option == nullptr || option->get_items_expected_max() == 0) continue;
    const std::string& value = words[++index];
    if (find_option(value.substr(0, value.find('='))) == nullptr) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{0} has no value before {1}; if that is the value, write {0}={1}",
                      words[index - 1], value);
  }
  return {};
}

Result<Report> parse_and_run(const Commands& commands, std::vector<std::string> words) {
  CLI::App root("Dodeca: an S3-compatible storage cluster with 8+4 erasure coding", "dodeca");
  root.require_subcommand(0, 1);
  root.get_formatter()->column_width(32);
  root.set_version_flag("--version", "dodeca " + get_release_version());
  add_parameter(root, {"config", ValueType::kPath, "The same as after the command"});
  add_parameter(root, {"timeout", ValueType::kDuration, "The same as after the command"});
  add_json_flag(root);
  std::vector<const CLI::App*> apps;
  for (const Command& command : commands) apps.push_back(add_command(root, command));
  root.footer(
      fmt::format("Exit status: {}.\n\nExample:\n  dodeca local up --dir cluster\n  dodeca status "
                  "--config cluster/admin.toml",
                  kExitStatusSummary));
  words = separate_empty_values(words);
  try {
    root.parse(std::vector(words.rbegin(), words.rend()));
  } catch (const CLI::CallForHelp&) {
    const bool is_nested = !root.get_subcommands().empty();
    const std::string help =
        is_nested ? root.get_subcommands().front()->help(root.get_name()) : root.help();
    return Report{{{"help", help}}, help};
  } catch (const CLI::CallForVersion&) {
    return Report{{{"version", get_release_version()}}, root.version() + '\n'};
  } catch (const CLI::ParseError& error) {
    return make_usage_error(root, error.what());
  }
  for (std::size_t index = 0; index < commands.size(); ++index) {
    if (!apps[index]->parsed()) continue;
    if (const Status status = check_option_values(*apps[index], words); !status) {
      return make_usage_error(root, status.error().message);
    }
    return run_command(*apps[index], commands[index]);
  }
  return make_usage_error(root, "a command is required");
}

}  // namespace

ExitStatus run_command_line(const Commands& commands, std::vector<std::string> words,
                            std::ostream& output, std::ostream& error_output) {
  // Not taken from the parser, so that a parse error is JSON too.
  const auto flags_end = std::ranges::find(words, "--");
  const bool is_json = std::find(words.begin(), flags_end, "--json") != flags_end;
  const Result<Report> result = parse_and_run(commands, std::move(words));
  const Report report = result ? *result : make_error_report(result.error());
  if (is_json) output << format_json(report.json);
  if (!result) {
    error_output << report.text;
  } else if (!is_json) {
    output << report.text;
  }
  if (output.flush() || report.exit_status != ExitStatus::kSuccess) return report.exit_status;
  error_output << "error: cannot write the result to standard output\n";
  return ExitStatus::kFailure;
}

}  // namespace dodeca
