//! `siding backup`, `siding seed` and `siding restore`.

use std::cell::RefCell;
use std::fs::{File, TryLockError};
use std::io::{self, IsTerminal, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use siding_backup::{BlobDirectory, BlobsApart, EarlierFile, Loaded, Purpose, Shelf};
use siding_node::control::{self, Destination, Request};
use siding_node::describe_missing;
use siding_platform::files::{follow_no_link, give_to_owner, identity, sync_directory};
use siding_store::BlobId;
use tempfile::NamedTempFile;

use crate::privacy::keep_files_private;
use crate::progress::Progress;
use crate::settings::Folder;

#[derive(clap::Args)]
#[command(
    after_help = "The file has the node's key and logins as well as its rows, so keep it as safe as the node.\n\n\
                        Large values go to the directory FILE.blobs, which belongs with the file. Those that a backup \
                        beside it has already are linked, not copied.\n\n\
                        Example:\n  siding backup --data /var/lib/siding depot.backup"
)]
pub struct Backup {
    #[command(flatten)]
    target: Target,
    /// Put the large values into the file too, as is done for standard output.
    #[arg(long)]
    one_file: bool,
}

#[derive(clap::Args)]
struct Target {
    #[command(flatten)]
    folder: Folder,
    /// The file to write, or - for standard output. It appears whole or not at all.
    file: PathBuf,
}

#[derive(clap::Args)]
#[command(
    after_help = "The file has rows only, and no key or login. One seed serves any number of new nodes.\n\n\
                        Example:\n  siding seed --data depot --scopes 3,4 crew.seed\n  \
                        siding restore --data tablet crew.seed\n  \
                        siding serve --data tablet --peer depot:7432 --join INVITE"
)]
pub struct Seed {
    #[command(flatten)]
    target: Target,
    /// Only these scopes and the unscoped tables, for a tablet. Without it, all that the node holds.
    #[arg(long, alias = "scope", value_name = "SCOPE,...", value_delimiter = ',')]
    scopes: Vec<String>,
}

#[derive(clap::Args)]
#[command(
    after_help = "A backup brings back the node that it was taken of: start it with that node's options. \
                        A seed makes a new node: start it with --join and --peer.\n\n\
                        Example:\n  siding restore --data /var/lib/siding depot.backup"
)]
pub struct Restore {
    /// The folder to fill. It must be empty or missing.
    #[arg(long, env = "SIDING_DATA", value_name = "DIR")]
    data: PathBuf,
    /// A backup or a seed, or - for standard input.
    file: PathBuf,
    /// Take only the rows of a backup, to make a new node with a key and logins of its own.
    #[arg(long)]
    as_seed: bool,
    /// Go on without large values that the backup's .blobs directory lacks. Peers that have them supply them.
    #[arg(long)]
    skip_missing: bool,
    /// The memory for sorting and caches.
    #[arg(long, env = "SIDING_CACHE_MB", value_name = "N", default_value_t = 512)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    cache_mb: u32,
}

impl Backup {
    pub fn run(&self) -> Result<()> {
        let is_piped = self.target.file == Path::new("-");
        let has_blobs_apart = !self.one_file && !is_piped;
        self.target.fetch(&Request::Backup {
            has_blobs_apart,
            is_piped,
            overwrites: !is_piped && self.target.file.exists(),
        })
    }
}

/// A backup or a seed that is being written.
struct Files {
    path: PathBuf,
    /// Until it has its name.
    unfinished: Option<NamedTempFile>,
    blobs: BlobDirectory,
    earlier: EarlierFile,
}

impl Destination for Files {
    fn shelf(&mut self) -> &mut dyn Shelf {
        &mut self.blobs
    }

    fn recall(&mut self, id: BlobId, is_needed: bool) -> Result<Option<Vec<u8>>> {
        if let Some(bytes) = self.blobs.read(id) {
            return Ok(Some(bytes));
        }
        match self.earlier.find(id) {
            Err(_) if !is_needed => Ok(None),
            found => found.with_context(|| {
                format!(
                    "the node lacks the large value {id}, and {} may have the last copy, so it is not replaced; \
                     move it aside or choose another name",
                    self.path.display()
                )
            }),
        }
    }

    fn keep(&mut self) -> Result<()> {
        let file = self.unfinished.take().context("the node finished twice")?;
        // After a failed restore, a service that founds a fleet starts on the empty folder, and is backed up that night.
        ensure!(
            !self.earlier.is_of_another_fleet(file.path())?,
            "{} is the backup of another fleet, so it is not replaced. If this node should have that fleet's rows, \
             restore it; otherwise move the file aside or choose another name",
            self.path.display()
        );
        self.blobs.sync()?;
        file.as_file().sync_all()?;
        // If there is no file, its directory may be that of a backup which was renamed without it.
        let overwrites = self.path.exists();
        // Windows replaces no file that is open.
        self.earlier = EarlierFile::at(&self.path);
        file.persist(&self.path)?;
        sync_directory(self.path.parent().unwrap_or(&self.path))?;
        if overwrites {
            self.blobs.remove_unlisted()?;
        }
        Ok(())
    }
}

const LOCK_PREFIX: &str = ".siding-lock-";
const UNFINISHED_PREFIX: &str = ".siding-unfinished-";

/// The file beside `backup` whose name is `prefix`, and as much of the backup's as fits after either prefix.
fn companion(backup: &Path, prefix: &str) -> PathBuf {
    let name = backup.file_name().unwrap_or_default().to_string_lossy();
    let name = &name[..name.floor_char_boundary(255 - UNFINISHED_PREFIX.len())];
    backup.with_file_name([prefix, name].concat())
}

/// The right to write the backup with one name. Two that overlapped would remove each other's large
/// values, or the older would replace the newer.
struct Claim {
    path: PathBuf,
    _locked: File,
}

impl Claim {
    fn take(backup: &Path) -> Result<Self> {
        let parent = backup.parent().unwrap_or(backup);
        let path = companion(backup, LOCK_PREFIX);
        // Others may write in that directory, and must not be able to lead this to another file.
        let open = |may_write| {
            let mut options = File::options();
            options.read(true).write(may_write).create(may_write);
            follow_no_link(&mut options).open(&path)
        };
        loop {
            // One that another user's backup left when it was killed can still be read, and so locked.
            let file = open(true)
                .or_else(|error| open(false).map_err(|_| error))
                .with_context(|| format!("could not write in {}", parent.display()))?;
            match file.try_lock() {
                Ok(()) => {}
                Err(TryLockError::WouldBlock) => bail!(
                    "another command is writing {}; wait for it, or choose another name",
                    backup.display()
                ),
                Err(TryLockError::Error(error)) => {
                    return Err(error).context(format!("could not lock {}", path.display()));
                }
            }
            // Its last holder may have removed the file after it was opened here.
            let (locked, named) = (identity(&file)?, open(false).and_then(|it| identity(&it)));
            if named.is_ok_and(|named| named.number == locked.number) {
                return Ok(Self {
                    path,
                    _locked: file,
                });
            }
        }
    }
}

/// Removes the unfinished files of commands that were killed, whatever they were writing in `directory`.
fn remove_leftovers(directory: &Path) {
    for entry in std::fs::read_dir(directory).into_iter().flatten().flatten() {
        let name = entry.file_name();
        let Some(name) = name
            .to_str()
            .and_then(|it| it.strip_prefix(UNFINISHED_PREFIX))
        else {
            continue;
        };
        let backup = directory.join(name);
        if companion(&backup, LOCK_PREFIX).exists()
            && let Ok(_claim) = Claim::take(&backup)
        {
            _ = std::fs::remove_file(entry.path());
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        _ = std::fs::remove_file(&self.path);
    }
}

impl Target {
    fn fetch(&self, request: &Request) -> Result<()> {
        let ask = |out: &mut dyn io::Write, files: Option<&mut dyn Destination>| {
            let mut progress = Progress::start("Reading the node");
            control::ask(&self.folder.data, request, out, files, |done, total| {
                progress.show(done, total, "rows")
            })
        };
        if self.file == Path::new("-") {
            ensure!(
                !io::stdout().is_terminal(),
                "standard output is a terminal; send it to a file or a program"
            );
            return ask(&mut io::stdout(), None);
        }
        let path = std::path::absolute(&self.file)?;
        ensure!(
            !path.exists() || path.is_file(),
            "{} is not a plain file; name one, or -",
            path.display()
        );
        let parent = path.parent().unwrap_or(&path);
        remove_leftovers(parent);
        let _claim = Claim::take(&path)?;
        let unfinished = companion(&path, UNFINISHED_PREFIX);
        let named = unfinished.file_name().unwrap_or_default();
        let file = (tempfile::Builder::new()
            .prefix(named)
            .rand_bytes(0)
            .tempfile_in(parent))
        // Another user's leftover may have that name.
        .or_else(|_| NamedTempFile::with_prefix_in(UNFINISHED_PREFIX, parent))
        .with_context(|| format!("could not write in {}", parent.display()))?;
        let mut out = file.as_file().try_clone()?;
        let mut files = Files {
            blobs: BlobDirectory::beside(&path),
            earlier: EarlierFile::at(&path),
            unfinished: Some(file),
            path,
        };
        ask(&mut out, Some(&mut files))?;
        ensure!(
            files.unfinished.is_none(),
            "the node runs another version of Siding; restart it"
        );
        let megabytes = out.metadata()?.len() as f64 / 1e6;
        eprintln!("Wrote {} ({megabytes:.1} MB).", self.file.display());
        if files.blobs.count() > 0 {
            eprintln!(
                "Its {} large values are in {}, which must stay beside it. {:.1} MB of them were new.",
                files.blobs.count(),
                files.blobs.path().display(),
                files.blobs.copied_bytes as f64 / 1e6
            );
        }
        Ok(())
    }
}

impl Seed {
    pub fn run(&self) -> Result<()> {
        self.target.fetch(&Request::Seed {
            scopes: self.scopes.clone(),
        })
    }
}

impl Restore {
    pub fn run(&self) -> Result<()> {
        let (input, length): (Box<dyn Read>, _) = if self.file == Path::new("-") {
            (Box::new(io::stdin()), 0)
        } else {
            let file = File::open(&self.file)
                .with_context(|| format!("could not read {}", self.file.display()))?;
            let length = file.metadata()?.len();
            (Box::new(file), length)
        };
        let progress = RefCell::new(Some(Progress::start("Reading the file")));
        let input = Counted {
            input,
            done: 0,
            length,
            progress: &progress,
        };
        let purpose = if self.as_seed {
            Purpose::NewNode
        } else {
            Purpose::AsWritten
        };
        let options = siding_store::Options {
            cache_bytes: (self.cache_mb as usize) << 20,
            ..Default::default()
        };
        let is_stream = self.file == Path::new("-");
        let path = std::path::absolute(&self.file)?;
        let apart = BlobsApart {
            directory: (!is_stream).then(|| BlobDirectory::beside(&path)),
            may_be_missing: self.skip_missing,
        };
        keep_files_private(&self.data)?;
        let Loaded { header, missing } =
            siding_backup::load(input, &apart, &self.data, options, purpose, || {
                progress.take();
                eprintln!(
                    "Building the tables and their indexes, which takes a few times as long..."
                );
            })?;
        // A service could not read what root has restored into its folder.
        give_to_owner(&self.data).context("could not give the files to the folder's owner")?;
        if !missing.is_empty() {
            eprintln!(
                "Warning: {} Reading them fails until a peer supplies them.",
                describe_missing(&missing)
            );
        }
        let (folder, node) = (self.data.display(), &header.node);
        match header.is_seed() {
            true => println!(
                "Seeded {folder} from {node}. Start it with an invite for at least the seed's scopes:\n  \
                 siding serve --data {folder} --name NAME --peer HOST:PORT --join INVITE"
            ),
            false => println!(
                "Restored {node} in {folder}. Start it with the options that it had, and it fetches the rest from its peers."
            ),
        }
        Ok(())
    }
}

/// Shows how much of the input has been read.
struct Counted<'a> {
    input: Box<dyn Read>,
    done: u64,
    length: u64,
    progress: &'a RefCell<Option<Progress>>,
}

impl Read for Counted<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.input.read(buffer)?;
        self.done += count as u64;
        self.progress
            .borrow_mut()
            .iter_mut()
            .for_each(|it| it.show(self.done / 1000, self.length / 1000, "kB"));
        Ok(count)
    }
}
