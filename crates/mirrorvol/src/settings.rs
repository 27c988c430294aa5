//! Derives a daemon's options and configuration keys from the JSON schema of its `Config` type.
//!
//! The key `policy.overcommit_ratio` is the option `--policy-overcommit-ratio`. An integer whose key
//! contains `bytes` also accepts a size such as `1GiB`. A relative path in a file is relative to
//! that file.

use std::{
    marker::PhantomData,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Arg, ArgMatches, Command, value_parser};
use schemars::{JsonSchema, generate::SchemaSettings};
use serde::de::DeserializeOwned;
use serde_json::Value as Schema;
use toml::{Table, Value};

use crate::{
    cli::{parse_duration, parse_rate, parse_size},
    text_file::{read_text_file, truncate_error},
};

const CONFIG_OPTION: &str = "config";
/// A string whose key contains one of these words is a duration.
const DURATION_WORDS: [&str; 5] = ["timeout", "delay", "interval", "latency", "duration"];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Text,
    Path,
    List,
    Size,
    Duration,
    Integer,
    Number,
    Boolean,
}

struct Setting {
    key: String,
    kind: Kind,
    is_required: bool,
    help: String,
}

impl Setting {
    fn from_schema(key: String, schema: &Schema, is_required: bool) -> Self {
        let type_name = schema["type"].get(0).unwrap_or(&schema["type"]).as_str();
        let kind = match type_name {
            Some("array") => Kind::List,
            Some("integer") if key.contains("bytes") => Kind::Size,
            Some("integer") => Kind::Integer,
            Some("number") => Kind::Number,
            Some("boolean") => Kind::Boolean,
            _ if key.ends_with("_dir") || key.ends_with("_socket") => Kind::Path,
            _ if DURATION_WORDS.iter().any(|word| key.contains(word)) => Kind::Duration,
            _ => Kind::Text,
        };
        let mut help = schema["description"].as_str().unwrap_or_default().replace('\n', " ");
        let choices = list_choices(schema);
        if !choices.is_empty() {
            help += &format!(" [possible values: {}]", choices.join(", "));
        }
        match &schema["default"] {
            _ if is_required => help += " [required]",
            Schema::Null => {}
            Schema::String(default) => help += &format!(" [default: {default}]"),
            default => help += &format!(" [default: {default}]"),
        }
        Self { key, kind, is_required, help }
    }

    fn format_option(&self) -> String {
        self.key.replace(['.', '_'], "-")
    }

    fn build_argument(&self) -> Arg {
        let argument = Arg::new(&self.key).long(self.format_option()).help(&self.help);
        match self.kind {
            Kind::Text => argument.value_name("VALUE"),
            Kind::Path => argument.value_name("PATH").value_hint(clap::ValueHint::AnyPath),
            Kind::List => argument.value_name("VALUE,..."),
            Kind::Size => argument.value_name("SIZE"),
            Kind::Duration => argument.value_name("DURATION"),
            Kind::Integer | Kind::Number => argument.value_name("NUMBER"),
            Kind::Boolean => {
                argument.value_name("BOOL").num_args(0..=1).default_missing_value("true")
            }
        }
    }

    fn parse_text(&self, text: &str) -> Result<Value> {
        let parse = || {
            anyhow::Ok(match self.kind {
                Kind::Text | Kind::Path => text.into(),
                Kind::List => text.split(',').map(str::trim).collect::<Vec<_>>().into(),
                Kind::Size => {
                    let is_rate = self.key.ends_with("_per_second");
                    let size = if is_rate { parse_rate(text) } else { parse_size(text) };
                    i64::try_from(size.map_err(anyhow::Error::msg)?)?.into()
                }
                Kind::Duration => {
                    let duration = parse_duration(text).map_err(anyhow::Error::msg)?;
                    humantime::format_duration(duration).to_string().into()
                }
                Kind::Integer => text.parse::<i64>()?.into(),
                Kind::Number => text.parse::<f64>()?.into(),
                Kind::Boolean => text.parse::<bool>()?.into(),
            })
        };
        parse().with_context(|| format!("invalid value {text:?} for {}", self.key))
    }

    /// Returns the table that holds this setting, and its key there.
    fn find_parent<'a>(&'a self, mut table: &'a mut Table) -> Result<(&'a mut Table, &'a str)> {
        let (parents, key) = self.key.rsplit_once('.').unwrap_or(("", &self.key));
        for parent in parents.split_terminator('.') {
            let value = table.entry(parent).or_insert_with(|| Table::new().into());
            table = value.as_table_mut().with_context(|| format!("{parent} must be a table"))?;
        }
        Ok((table, key))
    }
}

/// Returns an absolute path. An empty `base_directory` is the working directory.
fn resolve_path(key: &str, base_directory: &Path, path: &str) -> Result<String> {
    ensure!(!path.is_empty(), "{key} is empty: set it to a path");
    ensure!(!path.starts_with('~'), "{key} is {path:?}, and ~ is not expanded: use the full path");
    Ok(std::path::absolute(base_directory.join(path))?.to_string_lossy().into())
}

fn list_choices(schema: &Schema) -> Vec<&str> {
    let list_items = |keyword| schema[keyword].as_array().into_iter().flatten();
    let own = list_items("enum").chain([&schema["const"]]).filter_map(Schema::as_str);
    own.chain(list_items("oneOf").chain(list_items("anyOf")).flat_map(list_choices)).collect()
}

fn collect_settings(prefix: &str, schema: &Schema, settings: &mut Vec<Setting>) {
    for (name, property) in schema["properties"].as_object().into_iter().flatten() {
        let key = format!("{prefix}{name}");
        if property["properties"].is_object() {
            collect_settings(&format!("{key}."), property, settings);
        } else {
            let required = schema["required"].as_array();
            let is_required = required.is_some_and(|names| names.iter().any(|it| it == name));
            settings.push(Setting::from_schema(key, property, is_required));
        }
    }
}

/// The settings of the configuration type `T`.
pub struct Settings<T> {
    settings: Vec<Setting>,
    config_type: PhantomData<T>,
}

impl<T: JsonSchema + DeserializeOwned> Settings<T> {
    pub fn new() -> Self {
        let generator = SchemaSettings::default().with(|it| it.inline_subschemas = true);
        let schema = generator.into_generator().into_root_schema_for::<T>();
        let mut settings = Vec::new();
        collect_settings("", schema.as_value(), &mut settings);
        Self { settings, config_type: PhantomData }
    }

    pub fn apply_override(&self, table: &mut Table, key: &str, text: &str) -> Result<()> {
        let Some(setting) = self.settings.iter().find(|setting| setting.key == key) else {
            let keys: Vec<_> = self.settings.iter().map(|setting| setting.key.as_str()).collect();
            bail!("unknown key {key:?}: expected one of {}", keys.join(", "));
        };
        let (parent, key) = setting.find_parent(table)?;
        parent.insert(key.into(), setting.parse_text(text)?);
        Ok(())
    }

    /// Relative paths in `table` are resolved against `base_directory`.
    pub fn parse_table(&self, mut table: Table, base_directory: &Path) -> Result<T> {
        let mut missing = None;
        for setting in &self.settings {
            let (parent, key) = setting.find_parent(&mut table)?;
            match (setting.kind, parent.get_mut(key)) {
                (Kind::Size | Kind::Duration, Some(value))
                    if let Some(text) = value.as_str().map(str::to_owned) =>
                {
                    *value = setting.parse_text(&text)?;
                }
                (Kind::Path, Some(Value::String(path))) => {
                    *path = resolve_path(&setting.key, base_directory, path)?;
                }
                (_, None) if setting.is_required => missing = missing.or(Some(setting)),
                _ => {}
            }
        }
        // An unknown key is reported before a missing one, since it may be a misspelling of it.
        table.try_into().map_err(|error: toml::de::Error| match missing {
            Some(setting) if error.message().starts_with("missing field") => anyhow::anyhow!(
                "{} is not set: use --{}, or set it in a --{CONFIG_OPTION} file",
                setting.key,
                setting.format_option()
            ),
            _ => anyhow::anyhow!("{}", error.to_string().trim().replace('\n', " ")),
        })
    }
}

/// The options of a daemon whose configuration type is `T`.
pub struct ConfigOptions<T> {
    matches: ArgMatches,
    config_type: PhantomData<T>,
}

impl<T: JsonSchema + DeserializeOwned> ConfigOptions<T> {
    /// Returns the file's settings, overridden by the options.
    pub fn load_config(&self) -> Result<T> {
        let Some(path) = self.matches.get_one::<PathBuf>(CONFIG_OPTION) else {
            return self.merge_options(Table::new(), Path::new(""));
        };
        let text = read_text_file(path).with_context(|| format!("cannot read {path:?}"))?;
        let parse = || {
            let path = std::path::absolute(path)?;
            self.merge_options(text.parse()?, path.parent().unwrap_or(&path))
        };
        parse()
            .map_err(truncate_error)
            .with_context(|| format!("invalid configuration ({path:?} and options)"))
    }

    fn merge_options(&self, mut table: Table, base_directory: &Path) -> Result<T> {
        let settings = Settings::<T>::new();
        for Setting { key, kind, .. } in &settings.settings {
            let Some(mut text) = self.matches.get_one::<String>(key).cloned() else { continue };
            if *kind == Kind::Path {
                text = resolve_path(key, Path::new(""), &text)?;
            }
            settings.apply_override(&mut table, key, &text)?;
        }
        settings.parse_table(table, base_directory)
    }
}

impl<T> clap::FromArgMatches for ConfigOptions<T> {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self { matches: matches.clone(), config_type: PhantomData })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        self.matches = matches.clone();
        Ok(())
    }
}

impl<T: JsonSchema + DeserializeOwned> clap::Args for ConfigOptions<T> {
    fn augment_args(command: Command) -> Command {
        let config = Arg::new(CONFIG_OPTION)
            .long(CONFIG_OPTION)
            .value_name("FILE")
            .value_parser(value_parser!(PathBuf))
            .help("A TOML file with any of these settings, spelled with '_'. Options override it");
        command.arg(config).args(Settings::<T>::new().settings.iter().map(Setting::build_argument))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}
