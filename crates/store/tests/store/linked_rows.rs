//! A damaged database whose directory is a link, and so is set aside file by file.
#![cfg(unix)]

use std::fs;
use std::path::Path;

use siding_store::*;

use crate::node::*;

fn linked_depot(disk: &Path) -> Node {
    let node = Node::depot();
    node.insert(Location::GLOBAL, 2000);
    node.restart_after(|rows| {
        fs::rename(rows, disk.join("rows")).unwrap();
        std::os::unix::fs::symlink(disk.join("rows"), rows).unwrap();
    })
}

/// As a crash in the middle of moving all of them would.
fn move_half_of_the_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    let entries = Vec::from_iter(fs::read_dir(from).unwrap().map(Result::unwrap));
    for file in entries.iter().filter(|it| it.path().is_file()).step_by(2) {
        fs::rename(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[test]
fn linked_rows_are_salvaged_where_they_are_even_after_a_crash() {
    for crashes in [false, true] {
        let disk = tempfile::tempdir().unwrap();
        let node = linked_depot(disk.path());
        let expected = node.rows();
        node.store.condemn().unwrap();
        let node = node.restart_after(|rows| {
            if crashes {
                move_half_of_the_files(rows, &rows.join("leaving"));
            }
        });
        assert!(node.store.needs_salvage() && node.rows().is_empty());
        assert!(node.store.discard_copy_unless_salvaged().unwrap());
        let node = node.restart();
        assert!(!node.store.salvage_alone().unwrap().has_losses);
        let node = node.restart();
        assert!(node.rows() == expected && !node.store.needs_salvage());
        assert!(node.store.folder().join("rows").is_symlink());
        assert!(disk.path().join("rows/salvaged-1/CURRENT").exists());
    }
}

#[test]
fn linked_rows_are_put_back_even_after_a_crash() {
    for crashes in [false, true] {
        let disk = tempfile::tempdir().unwrap();
        let node = linked_depot(disk.path());
        let expected = node.rows();
        node.store.begin_mending().unwrap();
        let node = node.restart();
        assert!(node.store.give_up_mending(false).unwrap());
        let node = node.restart_after(|rows| {
            if crashes {
                for entry in fs::read_dir(rows).unwrap().map(Result::unwrap) {
                    if entry.path().is_file() {
                        fs::remove_file(entry.path()).unwrap();
                    }
                }
                fs::rename(rows.join("damaged"), rows.join("returning")).unwrap();
                move_half_of_the_files(&rows.join("returning"), rows);
            }
        });
        assert!(node.rows() == expected && !node.store.needs_salvage());
        assert!(node.store.folder().join("rows").is_symlink());
        node.assert_sound();
    }
}
