//! A recording of `week-end`: backups of the depot and of a tablet, and each upload as a file.
//!
//! Each tablet is deleted once its week is recorded, so that one machine has room for them.
//!
//! ```text
//! an upload:   | length: u32 | its heads | length: u32 | row's key, document | ... |
//! ```

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use siding_fleet::{Node, Profile};
use siding_store::{Batch, Document, Dot, RowKey, Snapshot, Store, VersionVector, WriterId};

use super::ReplayOptions;
use crate::bench::site::{self, Site};
use crate::bench::{Options, WEEK, stopped_node};
use crate::harrowgate::{Digest, Record, Region};
use crate::parallel;

/// The checksums that the uploads lead to. It is written last, so it shows that all else is there.
const DIGEST: &str = "digest";

pub(super) struct Recording {
    folder: PathBuf,
    uploads: usize,
    /// How many regions they are dealt out over.
    regions: usize,
}

impl Recording {
    /// The recording under `shelf` for this seed and size, which is made if it is not there.
    pub(super) fn provide(shelf: &Path, options: &Options, replay: &ReplayOptions) -> Result<Self> {
        let (uploads, regions) = (replay.uploads.into(), replay.regions.into());
        let dataset = options.dataset();
        let name = format!(
            "recording-seed-{}-rows-{}-uploads-{uploads}-of-{}-in-{regions}",
            options.seed,
            dataset.size(&dataset.regions()),
            options.scaled(WEEK)
        );
        let recording = Self {
            folder: shelf.join(name),
            uploads,
            regions,
        };
        if !recording.folder.join(DIGEST).exists() {
            fs::create_dir_all(&recording.folder)?;
            recording.make(options)?;
        }
        Ok(recording)
    }

    /// The backup of the `depot` or of the `tablet`, from before any of the work.
    pub(super) fn backup(&self, node: &str) -> PathBuf {
        self.folder.join(format!("{node}.backup"))
    }

    /// The uploads of these regions, a region each in turn.
    pub(super) fn uploads_of(&self, regions: &[Region]) -> Vec<(Region, PathBuf)> {
        let mut uploads = Vec::new();
        for number in 0..self.uploads {
            let region = self.region_of(number);
            if regions.contains(&region) {
                uploads.push((region, self.upload(number)));
            }
        }
        uploads
    }

    pub(super) fn digest(&self) -> Result<Digest> {
        Ok(postcard::from_bytes(&fs::read(self.folder.join(DIGEST))?)?)
    }

    fn region_of(&self, upload: usize) -> Region {
        (upload % self.regions + 1) as Region
    }

    fn upload(&self, number: usize) -> PathBuf {
        self.folder.join(format!("upload-{number}"))
    }

    fn make(&self, options: &Options) -> Result<()> {
        let options = &Options {
            keep: None,
            ..options.clone()
        };
        // This tablet is in the first region, and does no work.
        let site = Site::start(options, 1, Profile::PERFECT)?;
        let regions = site.dataset.regions();
        let digests = parallel::map(regions, parallel::connections(), |region| {
            let mut record = Record::default();
            for number in (0..self.uploads).filter(|number| self.region_of(*number) == region) {
                record.add(self.record_week(&site, number, region, options.scaled(WEEK))?);
            }
            Ok(site.dataset.digest(&record))
        })?;

        let bystander = &site.tablets[0].node;
        bystander.wait_for_sync()?;
        back_up(options, bystander, &self.backup("tablet"))?;
        back_up(options, &site.depot, &self.backup("depot"))?;
        let digest: Digest = digests.into_iter().collect();
        fs::write(self.folder.join(DIGEST), postcard::to_stdvec(&digest)?)?;
        Ok(())
    }

    /// Enrols a tablet, has it change `rows` rows offline, and records those as upload `number`.
    fn record_week(&self, site: &Site, number: usize, region: Region, rows: u64) -> Result<Record> {
        let invite = site.depot.invite(&[&region.to_string()])?;
        let tablet = site::tablet_settings(&site.fleet, number + 1).join(invite);
        let mut tablet = tablet.peer(site.depot.sync_address()).start()?;
        tablet.wait_for_sync()?;
        tablet.stop()?;
        let data = &tablet.data().to_owned();
        let synced = stopped_node::with_store(data, |store| version_vector(&store.snapshot()))?;

        tablet.set_peers(&[]);
        tablet.restart()?;
        let record = site::work(&site.dataset, &tablet, number as u64, region, rows)?;
        tablet.stop()?;
        stopped_node::with_store(data, |store| {
            write(&self.upload(number), &store.snapshot(), &synced)
        })?;
        fs::remove_dir_all(data)?;
        Ok(record)
    }
}

fn back_up(options: &Options, node: &Node, file: &Path) -> Result<()> {
    let status = Command::new(&options.binary)
        .args(["backup", "--data"])
        .args([node.data(), file])
        .stdout(std::io::stderr())
        .status()?;
    ensure!(status.success(), "could not back up {}", node.name());
    Ok(())
}

fn version_vector(snapshot: &Snapshot) -> Result<VersionVector> {
    let mut heads = VersionVector::new();
    for scope in snapshot.scopes()? {
        for found in snapshot.heads(scope, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = found?;
            heads.insert((scope, writer), head);
        }
    }
    Ok(heads)
}

/// Writes all that `snapshot` has beyond `sent`.
fn write(path: &Path, snapshot: &Snapshot, sent: &VersionVector) -> Result<()> {
    let sent_up_to = |lane: &_| sent.get(lane).map_or(0, |head| head.position);
    let mut heads = version_vector(snapshot)?;
    heads.retain(|lane, head| head.position > sent_up_to(lane));

    let mut out = BufWriter::new(File::create(path)?);
    write_record(&mut out, &postcard::to_stdvec(&heads)?)?;
    for (&(scope, writer), head) in &heads {
        let first = Dot::new(writer, sent_up_to(&(scope, writer)) + 1);
        for item in snapshot.items(scope, first..=Dot::new(writer, head.position)) {
            let item = item?;
            let mut record = postcard::to_stdvec(&item.key)?;
            Document::from_cells(item.cells).encode(&mut record);
            write_record(&mut out, &record)?;
        }
    }
    out.flush()?;
    Ok(())
}

/// Reads an upload into batches of `store`, of up to `step` items each. The last has the heads.
pub(super) fn read(
    path: &Path,
    store: &Store,
    step: usize,
) -> Result<VecDeque<(Batch, VersionVector)>> {
    let file = File::open(path).with_context(|| path.display().to_string())?;
    let mut input = BufReader::with_capacity(1 << 20, file);
    let mut record = Vec::new();
    read_record(&mut input, &mut record)?;
    let heads = postcard::from_bytes(&record)?;
    let (mut steps, mut batch) = (VecDeque::new(), store.batch());
    while !input.fill_buf()?.is_empty() {
        if batch.len() == step {
            let whole = std::mem::replace(&mut batch, store.batch());
            steps.push_back((whole, VersionVector::new()));
        }
        read_record(&mut input, &mut record)?;
        let (key, document) = postcard::take_from_bytes::<RowKey>(&record)?;
        batch.add_row(key, Document::decode(document)?)?;
    }
    steps.push_back((batch, heads));
    Ok(steps)
}

fn write_record(out: &mut impl Write, record: &[u8]) -> Result<()> {
    out.write_all(&u32::try_from(record.len())?.to_be_bytes())?;
    Ok(out.write_all(record)?)
}

fn read_record(input: &mut impl Read, record: &mut Vec<u8>) -> Result<()> {
    let mut length = [0; 4];
    input.read_exact(&mut length)?;
    record.resize(u32::from_be_bytes(length) as usize, 0);
    Ok(input.read_exact(record)?)
}
