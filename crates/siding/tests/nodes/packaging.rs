//! The Debian package, and `--help`.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use siding_fleet::{Port, wait_until};

use crate::support::*;

#[test]
fn the_packages_unit_starts_its_binary_with_its_settings() {
    let (folder, port) = (tempfile::tempdir().unwrap(), Port::claim().unwrap());
    let mut package =
        Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/package"));
    succeeds(
        package
            .arg(BINARY)
            .arg(folder.path())
            .env("DPKG_DEB_COMPRESSOR_TYPE", "none"),
    );
    let (package, root) = (
        fs::read_dir(&folder)
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .path(),
        folder.path().join("root"),
    );
    assert_says(
        &succeeds(Command::new("dpkg-deb").arg("--info").arg(&package)),
        "Depends: adduser, libc6",
    );
    assert_says(
        &succeeds(Command::new("dpkg-deb").arg("--contents").arg(&package)),
        "-rw------- root/root",
    );
    succeeds(
        Command::new("dpkg-deb")
            .arg("--extract")
            .args([&package, &root]),
    );

    assert_links_lead_somewhere(&root.join("usr/share/doc/siding"));

    let unit = fs::read_to_string(root.join("lib/systemd/system/siding.service")).unwrap();
    let start = unit
        .lines()
        .find_map(|line| line.strip_prefix("ExecStart="))
        .unwrap();
    let mut words = start.split(' ').map(|word| {
        word.strip_prefix('/')
            .map_or(word.into(), |path| root.join(path))
    });
    let data = root.join("var/lib/siding");
    let mut node = Command::new(words.next().unwrap());
    node.args(words)
        .env("SIDING_DATA", &data)
        .env("SIDING_LISTEN", port.address().to_string());
    // As it is installed, it founds no fleet.
    node.stdout(Stdio::null()).stderr(Stdio::piped());
    let mut unasked = node.spawn().unwrap();
    let has_ended = wait_until("it gives up", PATIENCE, || {
        Ok(unasked.try_wait()?.is_some())
    });
    unasked.kill().unwrap();
    let complaint = unasked.wait_with_output().unwrap().stderr;
    has_ended.unwrap();
    assert_says(&String::from_utf8_lossy(&complaint), "found = true");

    let settings = root.join("etc/siding/siding.toml");
    let text = fs::read_to_string(&settings).unwrap();
    fs::write(&settings, text.replace("found = false", "found = true")).unwrap();
    let mut node = node.stderr(Stdio::null()).spawn().unwrap();
    let is_ready = wait_until("it is ready", PATIENCE, || {
        Ok(outcome(&mut siding("status", &data)).1.contains("is ready"))
    });
    node.kill().and_then(|()| node.wait()).unwrap();
    is_ready.unwrap();

    let scripts = folder.path().join("scripts");
    succeeds(
        Command::new("dpkg-deb")
            .arg("--control")
            .args([&package, &scripts]),
    );
    let present = siding_store::FORMAT;
    for format in [2, 4, 7, 8, 9, 10, present, present + 1] {
        fs::write(data.join("FORMAT"), format!("{format}\n")).unwrap();
        let mut preinst = Command::new(scripts.join("preinst"));
        let output = preinst
            .arg("upgrade")
            .env("DPKG_ROOT", &root)
            .output()
            .unwrap();
        let opens = siding_store::Format::from_number(format).is_ok();
        assert_eq!(output.status.success(), opens, "{format}: {output:?}");
    }
}

fn assert_links_lead_somewhere(folder: &Path) {
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            assert_links_lead_somewhere(&path);
        } else if path.extension() == Some("md".as_ref()) {
            for link in fs::read_to_string(&path).unwrap().split("](").skip(1) {
                let target = link.split([')', '#']).next().unwrap();
                let exists = target.starts_with("http") || folder.join(target).exists();
                assert!(exists, "{} links to {target}", path.display());
            }
        }
    }
}

#[test]
fn every_command_and_option_has_help() {
    let overview = succeeds(Command::new(BINARY).arg("--help"));
    let commands = overview
        .lines()
        .skip_while(|line| *line != "Commands:")
        .skip(1)
        .take_while(|line| !line.is_empty());
    let commands = Vec::from_iter(
        commands
            .filter_map(|line| line.split_whitespace().next())
            .filter(|it| *it != "help"),
    );
    assert!(commands.contains(&"restore"), "{overview}");
    for command in commands {
        let help = succeeds(Command::new(BINARY).args([command, "--help"]));
        let lines = Vec::from_iter(help.lines().map(str::trim));
        for (line, next) in lines
            .iter()
            .zip(&lines[1..])
            .filter(|(line, _)| line.starts_with("--"))
        {
            assert!(
                line.contains("  ") || next.starts_with(char::is_uppercase),
                "siding {command} {line}"
            );
        }
    }
}
