//! Passes what a link has received to the file or the call that it is for.

use std::sync::{Arc, Weak};

use futures_util::future::BoxFuture;
use weir_core::{GenId, Mark};

use crate::files::Files;
use crate::link::{Landing, Link, Users};
use crate::wire::{Bytes, Message, Reply};
use crate::{durable, holders, remains};

pub struct Dispatch(pub Weak<Files>);

impl Users for Dispatch {
    fn hear(&self, link: &Arc<Link>, message: Message) {
        let Some(files) = self.0.upgrade() else { return };
        if let Message::File(id, message) = message {
            return files.update(id, |file, cx| file.hear(cx, link, message));
        }
        files.tasks.spawn(answer(files.clone(), link.clone(), message));
    }

    fn marked(&self, id: GenId, mark: Mark) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let Some(files) = self.0.upgrade() else { return };
            files.mark(id, &mark);
            files.marks.announce(id, mark).await;
        })
    }

    fn landing(&self, link: &Arc<Link>, head: &Bytes) -> Option<Landing> {
        let file = self.0.upgrade()?.awake(head.id)?;
        let (blob, is_running, is_awaited, is_read) = file.look(|file| {
            let (blob, is_running) = file.landing_place(link, head.purpose)?;
            Some((blob.clone(), is_running, file.is_awaited(), file.is_read()))
        })?;
        let may_wait = is_running && file.files.host.store.room_bytes(blob.class()) > 0;
        Some(Landing { file, blob, may_wait, is_awaited, is_read })
    }

    fn tend(&self, ids: Vec<GenId>) {
        self.0.upgrade().inspect(|files| files.tend_all(ids));
    }

    fn tend_soon(&self, id: GenId) {
        self.0.upgrade().inspect(|files| files.set_timer(None, id));
    }
}

async fn answer(files: Arc<Files>, link: Arc<Link>, call: Message) {
    let (token, reply) = match call {
        Message::Salvage { token, id, offset, len } => {
            (token, holders::answer(&files, id, offset, len).await)
        }
        Message::PutOnDisk { token, id, spare_bytes, is_on_a_disk } => {
            (token, durable::put_on_disk_here(&files, id, spare_bytes, is_on_a_disk).await)
        }
        Message::Verify { token, id } => (token, holders::verify_here(&files, id).await),
        Message::TakeRemains { token, id } => {
            (token, remains::take(&files, weir_data_logic::Link::peer(&*link), id).await)
        }
        Message::Bequeath { token, inputs, heirs } => {
            files.heirs.add(inputs, heirs);
            (token, Reply::Absent)
        }
        Message::ProtectHeirs { token, inputs } => {
            durable::protect_heirs_here(&files, &inputs).await;
            (token, Reply::Absent)
        }
        _ => return,
    };
    link.send(&Message::Salvaged { token, reply });
}
