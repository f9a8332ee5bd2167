//! The transactions that take, replace, move and delete photographs.

use rand::prelude::*;

use super::{Outcome, Transaction};
use crate::faults::photos::{self, Action, Content, PhotoChange, SHARED_CONTENTS};
use crate::faults::record::Region;

/// Only the newest few of a region are changed, so that nodes often change the same one, and do so
/// while its bytes are still on their way.
const RECENT_PHOTOS: u32 = 6;

impl Transaction<'_> {
    pub(super) fn change_photos(&mut self) -> Outcome {
        let region = self.any_region();
        if self.random.random_bool(0.45) {
            let is_attachment = self.random.random_bool(0.6);
            return self.take_photo(region, is_attachment);
        }
        self.write.marks.push(region);
        let recent = format!(
            "SELECT made FROM photos WHERE region = {region} ORDER BY made DESC LIMIT {RECENT_PHOTOS}"
        );
        let Some(made) = self.any(recent)? else {
            return Ok(());
        };
        let locked = self.send(format!(
            "SELECT content, (jpeg IS NOT NULL)::int FROM photos WHERE made = {made} AND region = {region} FOR UPDATE"
        ))?;
        let Some(&[old, is_attachment]) = locked.first().map(Vec::as_slice) else {
            return Ok(());
        };
        let (other_region, content) = (self.any_region(), self.any_content());
        // A merge waits for no lock, so the row may have left this node's scopes since. The statement
        // then says that it has changed nothing, and the record must say the same.
        let action = match self.random.random_range(0..10) {
            0..3 if content != old as Content => {
                let column = column_of(is_attachment == 1);
                let sql = format!(
                    "UPDATE photos SET content = {content}, {column} = $1 WHERE made = {made}"
                );
                self.put(sql, content, Some(old as Content))?
            }
            3..6 if other_region != region => {
                let sql = format!("UPDATE photos SET region = {other_region} WHERE made = {made}");
                self.write.marks.push(other_region);
                self.change_photo(sql, Action::Move)?
            }
            6..9 => {
                let sql = format!("DELETE FROM photos WHERE made = {made}");
                self.change_photo(sql, Action::Delete)?
            }
            _ => {
                let id = self.write.id;
                let sql = format!("UPDATE photos SET seen = {id} WHERE made = {made}");
                self.change_photo(sql, Action::Touch)?
            }
        };
        self.write.photo = action.map(|action| PhotoChange {
            made,
            region,
            action,
        });
        Ok(())
    }

    /// Sends `sql`, and gives `action` if it has changed a row.
    fn change_photo(&mut self, sql: String, action: Action) -> Outcome<Option<Action>> {
        let changed = self.send(format!("{sql} RETURNING made"))?;
        Ok((!changed.is_empty()).then_some(action))
    }

    pub(super) fn take_photo(&mut self, region: Region, is_attachment: bool) -> Outcome {
        let (made, content) = (self.write.id, self.any_content());
        let column = column_of(is_attachment);
        let sql = format!(
            "INSERT INTO photos (made, region, content, {column}) VALUES ({made}, {region}, {content}, $1)"
        );
        let action = self.put(sql, content, None)?;
        let action = action.expect("an INSERT that succeeds has written its row");
        self.write.marks.push(region);
        self.write.photo = Some(PhotoChange {
            made,
            region,
            action,
        });
        Ok(())
    }

    fn any_content(&mut self) -> Content {
        if self.random.random_bool(0.25) {
            return self.random.random_range(0..SHARED_CONTENTS);
        }
        photos::own_content(self.write.id)
    }

    /// Sends `sql` with the bytes of `content` as its parameter. `None` if it has changed no row.
    fn put(
        &mut self,
        sql: String,
        content: Content,
        replaced: Option<Content>,
    ) -> Outcome<Option<Action>> {
        let bytes = photos::bytes_of(content);
        let outcome = self.client.execute(&sql, &[&bytes]);
        self.write.sent.push(sql);
        Ok((outcome? > 0).then(|| Action::Put {
            content,
            digest: photos::digest(&bytes),
            replaced,
        }))
    }
}

fn column_of(is_attachment: bool) -> &'static str {
    if is_attachment { "jpeg" } else { "scan" }
}
