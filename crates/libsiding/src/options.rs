//! Reading the options of `siding_open`, by the declarations that `siding serve` uses.

use anyhow::{Result, anyhow, bail, ensure};
use clap::{Arg, ArgAction, Args, Command, FromArgMatches};
use siding_node::{Password, Settings};

/// `texts` has names and values in turn.
pub fn parse(texts: &[&str]) -> Result<(Settings, Password)> {
    let (pairs, []) = texts.as_chunks::<2>() else {
        bail!("the last option has no value");
    };
    let command = Settings::augment_args(Command::new("siding_open"))
        .no_binary_name(true)
        .mut_args(as_pair)
        .mut_arg("listen", |listen| listen.default_value("127.0.0.1:0"));
    let (mut arguments, mut password) = (
        Vec::new(),
        Password::Missing("give the option \"password\""),
    );
    for (index, [name, value]) in pairs.iter().enumerate() {
        let name = name.replace('_', "-");
        if name == "password" {
            ensure!(!value.is_empty(), "the password is empty");
            password = Password::Given((*value).to_owned());
            continue;
        }
        // The name is not quoted, since in a list that is out of step it may be a secret.
        ensure!(
            command
                .get_arguments()
                .any(|known| known.get_long() == Some(&name)),
            "options[{}] is not the name of an option; `siding serve --help` lists them",
            2 * index
        );
        arguments.push(format!("--{name}={value}"));
    }
    let matches = command.try_get_matches_from(arguments).map_err(|error| {
        // What follows the first paragraph is about a command line.
        let text = error.to_string();
        let first = text.split("\n\n").next().unwrap_or_default();
        anyhow!("{}", first.trim_start_matches("error: "))
    })?;
    let mut settings = Settings::from_arg_matches(&matches)?;
    // The application may change its directory while the node runs.
    let files = [
        Some(&mut settings.data),
        settings.tls_certificate.as_mut(),
        settings.tls_key.as_mut(),
    ];
    for path in files.into_iter().flatten() {
        *path = std::path::absolute(&path)?;
    }
    Ok((settings, password))
}

/// The application's environment is not meant for the node, and a switch needs a value here.
fn as_pair(option: Arg) -> Arg {
    match option.get_action() {
        ArgAction::SetTrue => option
            .env(None)
            .action(ArgAction::Set)
            .default_value("false"),
        _ => option.env(None),
    }
}
