#include "cli/reference.h"

#include <boost/algorithm/string/replace.hpp>

#include "common/version.h"
#include "map/settings.h"

namespace dodeca {
namespace {

constexpr std::string_view kConventions =
    "Every command takes --help and --json. Durations, sizes and rates carry units: 90s, 1h30m, "
    "1GiB, 16TB, 200MiB/s. In the config file of a daemon, each flag is a key with '_' for '-'; a "
    "count is an integer, a flag without a value is true or false, a repeatable flag is an array, "
    "and any other value is a string.";
constexpr std::string_view kSettingsIntroduction =
    "The monitors hold these settings for the whole cluster. `dodeca config set` changes one "
    "without a restart.";

// Returns "--duration DURATION", "--wait" or "NAME".
std::string format_usage(const Parameter& parameter) {
  if (parameter.is_positional || parameter.type == ValueType::kFlag) {
    return get_flag_name(parameter);
  }
  return fmt::format("{} {}", get_flag_name(parameter), get_type_name(parameter.type));
}

// The result is safe at any position of a line.
std::string escape_roff(std::string_view input) {
  std::string text(input);
  for (const auto& [character, escape] :
       {std::pair("\\", "\\e"), {"-", "\\-"}, {"'", "\\(aq"}, {"`", "\\(ga"}, {"\n", "\n\\&"}}) {
    boost::replace_all(text, character, escape);
  }
  return "\\&" + text;
}

std::string format_roff_item(std::string_view term, std::string_view description) {
  return fmt::format(".TP\n\\fB{}\\fR\n{}\n", escape_roff(term), escape_roff(description));
}

std::string escape_table_cell(std::string_view text) {
  return boost::replace_all_copy(std::string(text), "|", "\\|");
}

// Returns the body of the completion's `case` branch for `command`.
std::string format_completion_branch(const Command& command) {
  std::string words = "--help --json";
  std::string value_flags;
  std::string path_flags;
  bool takes_path = false;
  for (const Parameter& parameter : list_parameters(command)) {
    if (parameter.is_positional) {
      takes_path = takes_path || parameter.type == ValueType::kPath;
      continue;
    }
    const std::string flag = " " + get_flag_name(parameter);
    words += flag;
    if (parameter.type == ValueType::kFlag) continue;
    (parameter.type == ValueType::kPath ? path_flags : value_flags) += flag;
  }
  if (command.path.starts_with("config ")) {
    for (const SettingDefinition& setting : get_setting_definitions()) {
      words += fmt::format(" {}", setting.name);
    }
  }
  return fmt::format("words='{}' value_flags='{}' path_flags='{}' takes_path={}", words,
                     value_flags, path_flags, takes_path);
}

Command make_generate_command(const std::string& name, std::string summary, std::string example,
                              std::string (*format_document)(const Commands&)) {
  return {"generate " + name, std::move(summary), std::move(example), {}, [=](const Arguments&) {
            const std::string text = format_document(make_all_commands());
            return Report{{{"text", text}}, text};
          }};
}

}  // namespace

std::string format_man_page(const Commands& commands) {
  std::string text = fmt::format(R"(.TH DODECA 1 "" "dodeca {}"
.ad l
.nh
.SH NAME
dodeca \- S3-compatible storage cluster with 8+4 erasure coding
.SH SYNOPSIS
\fBdodeca\fR \fICOMMAND\fR [\fIFLAG\fR]...
.SH DESCRIPTION
Runs a monitor, a storage node or an S3 gateway, and operates a cluster of them.
.PP
{}
.SH COMMANDS
)",
                                 get_release_version(), escape_roff(kConventions));
  for (const Command& command : commands) {
    text += fmt::format(".SS dodeca {}\n{}.\n", escape_roff(command.path),
                        escape_roff(command.summary));
    for (const Parameter& parameter : list_parameters(command)) {
      text += format_roff_item(format_usage(parameter), describe_parameter(parameter));
    }
    // A manual page is narrow, so a long example is wrapped.
    text += fmt::format(".PP\nExample: {}\n",
                        escape_roff(boost::replace_all_copy(get_example(command), "\\\n    ", "")));
  }
  text += fmt::format(".SH SETTINGS\n{}\n", escape_roff(kSettingsIntroduction));
  for (const SettingDefinition& setting : get_setting_definitions()) {
    text += format_roff_item(
        setting.name, fmt::format("{} Default: {}.", setting.description, setting.default_value));
  }
  return text + fmt::format(R"(.SH EXIT STATUS
{}.
.SH ENVIRONMENT
.TP
.B DODECA_CONFIG
The admin.toml that operator commands use without \-\-config.
.SH SEE ALSO
The manual begins at /usr/share/doc/dodeca/manual/README.md.
)",
                            escape_roff(kExitStatusSummary));
}

std::string format_markdown_reference(const Commands& commands) {
  std::string text = fmt::format(
      "# Reference\n\n<!-- Generated from the command table by `./dev format`. -->\n\n{}\n"
      "[cli.md](cli.md) covers exit statuses and JSON.\n\n| Command | Effect |\n|---|---|\n",
      kConventions);
  for (const Command& command : commands) {
    text += fmt::format("| [`{}`](#{}) | {} |\n", command.path,
                        boost::replace_all_copy(command.path, " ", "-"),
                        escape_table_cell(command.summary));
  }
  text += fmt::format("\n## Settings\n\n{}\n\n| Setting | Default | Meaning |\n|---|---|---|\n",
                      kSettingsIntroduction);
  for (const SettingDefinition& setting : get_setting_definitions()) {
    text += fmt::format("| `{}` | {} | {} |\n", setting.name, setting.default_value,
                        escape_table_cell(setting.description));
  }
  for (const Command& command : commands) {
    text += fmt::format("\n## {}\n\n{}.\n\n```sh\n{}\n```\n", command.path, command.summary,
                        get_example(command));
    const std::vector<Parameter> parameters = list_parameters(command);
    if (!parameters.empty()) text += "\n| Argument | Meaning |\n|---|---|\n";
    for (const Parameter& parameter : parameters) {
      text += fmt::format("| `{}` | {} |\n", format_usage(parameter),
                          escape_table_cell(describe_parameter(parameter)));
    }
  }
  return text;
}

std::string format_bash_completion(const Commands& commands) {
  std::string command_paths;
  std::string branches;
  for (const Command& command : commands) {
    command_paths += fmt::format("\n    '{}'", command.path);
    branches += fmt::format("    '{} '*) {} ;;\n", command.path, format_completion_branch(command));
  }
  return fmt::format(R"(# shellcheck shell=bash
_dodeca() {{
  local commands=({}
  )
  local current=$2 previous=$3 command_words='' index command
  local words='--help --json' value_flags='--timeout' path_flags='--config' takes_path=false
  for ((index = 1; index < COMP_CWORD; ++index)); do
    case ${{COMP_WORDS[index]}} in
      --config | --timeout) ((++index)) ;;
      -*) ;;
      *) command_words+="${{COMP_WORDS[index]}} " ;;
    esac
  done
  case $command_words in
{}    *)
      for command in "${{commands[@]}}"; do
        [[ $command == "$command_words"* ]] || continue
        command=${{command#"$command_words"}}
        words+=" ${{command%% *}}"
      done
      ;;
  esac
  COMPREPLY=()
  if [[ " $value_flags " == *" $previous "* ]]; then
    return
  elif [[ " $path_flags " == *" $previous "* || ($takes_path == true && $current != -*) ]]; then
    compopt -o default 2>/dev/null
  else
    mapfile -t COMPREPLY < <(compgen -W "$words" -- "$current")
  fi
}}
complete -F _dodeca dodeca
)",
                     command_paths, branches);
}

Commands make_reference_commands() {
  return {make_generate_command("man-page", "Print the manual page, in roff", "", format_man_page),
          make_generate_command("bash-completion", "Print the completion script for bash", "",
                                format_bash_completion),
          make_generate_command("reference", "Print all commands and settings, in Markdown", "",
                                format_markdown_reference)};
}

}  // namespace dodeca
