//! Runs in which connections are lost in the middle of a frame and made again, with commits,
//! crashes and power cuts in between, on top of any mixture of the other troubles.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::Rng;

use super::{NODES, Simulation};
use crate::link::Step;

/// The first byte of a frame that brings the rest of another.
const CONTINUES: u8 = 16;

/// How many of those have been seen, over all seeds.
pub(super) static CONTINUATIONS: AtomicU64 = AtomicU64::new(0);

impl Simulation {
    pub(super) fn patchy(seed: u64, is_traced: bool) -> Self {
        let mut simulation = Self::mixed(seed, is_traced);
        simulation.troubles.patchy = true;
        simulation
    }

    /// Now and then, two nodes meet in a few short windows.
    pub(super) fn trouble_windows(&mut self) {
        if !self.random.random_bool(0.04) {
            return;
        }
        let dialler = self.random.random_range(0..NODES.len());
        let listener = (dialler + self.random.random_range(1..NODES.len())) % NODES.len();
        for _ in 0..self.random.random_range(2..6) {
            let link = self.connect_to(dialler, listener);
            self.work_for_a_window(link);
            // One side or both may be slow to notice.
            match self.random.random_range(0..4) {
                0 => self.fleet.link(link).is_silent = true,
                1 => {}
                _ => _ = self.fleet.links.remove(&link),
            }
            for node in [dialler, listener] {
                match self.random.random_range(0..10) {
                    0..4 => _ = self.commit(node),
                    4 => self.disturb_node(node),
                    5 => self.publish(node),
                    6 if self.troubles.crashes => self.cut_power(node),
                    _ => {}
                }
            }
        }
    }

    /// Lets a few frames arrive, each of them slowly, and a part of the next.
    fn work_for_a_window(&mut self, link: usize) {
        let steps = [
            Step::SendControl,
            Step::DeliverControl,
            Step::TakeJob,
            Step::RunJob,
        ];
        for frames_left in (0..self.random.random_range(1..5)).rev() {
            for from in 0..2 {
                self.exhaust(link, &steps);
                let Some(frame) = self.fleet.link(link).ends[from].bulk.front().cloned() else {
                    continue;
                };
                CONTINUATIONS.fetch_add(u64::from(frame[0] == CONTINUES), Ordering::Relaxed);
                let mut length = 0;
                for _ in 0..2 {
                    length = self.random.random_range(length..frame.len());
                    let now = self.fleet.now;
                    self.fleet
                        .link(link)
                        .deliver_prefix(from, length, now)
                        .unwrap();
                    self.fleet.pass(Duration::from_millis(2100));
                }
                self.exhaust(link, &steps);
                self.fleet.link(link).ends[from].flush();
                if frames_left > 0 {
                    let now = self.fleet.now;
                    self.fleet
                        .link(link)
                        .step(from, Step::DeliverBulk, now)
                        .unwrap();
                }
            }
        }
    }

    fn exhaust(&mut self, link: usize, steps: &[Step]) {
        let now = self.fleet.now;
        while self.fleet.link(link).exhaust(steps, now).unwrap() {}
    }

    /// Restarts a node with any of its staging files cut short, or ending in rubbish.
    fn cut_power(&mut self, node: usize) {
        self.trace(|| format!("node {node} loses power"));
        self.strictness.crash(&mut self.fleet, node);
        self.fleet.stop(node);
        let mut paths = self.fleet.staging_files(node);
        paths.sort();
        for path in paths {
            let mut bytes = std::fs::read(&path).unwrap();
            let lost = self.random.random_range(0..200);
            bytes.truncate(bytes.len().saturating_sub(lost));
            if self.random.random_bool(0.3) {
                bytes.resize(bytes.len() + lost, 0);
            }
            std::fs::write(path, bytes).unwrap();
        }
        self.fleet.start(node);
    }
}
