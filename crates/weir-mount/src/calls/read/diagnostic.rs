//! What survives of a failed `diagnostic` file, which all but its listed readers may read.

use weir_core::{Generation, Name, State};

use crate::calls::call::Call;
use crate::calls::read::bookkeeping::ReadRequest;
use crate::error::{Result, Why};
use crate::handles::handle::{OpenFile, Remains};
use crate::waits::waiters::Awaited;

fn may_read(call: &Call, path: &Name) -> bool {
    let pipeline = call.fs.node.pipeline();
    pipeline
        .file_rule(path)
        .is_some_and(|it| it.diagnostic && !call.is_step(|step| it.is_reader(step)))
}

/// None if it has not failed, the caller may not read it, or nothing survives.
pub(crate) async fn find(call: &Call, path: &Name, of: &Generation) -> Result<Option<Remains>> {
    if !matches!(of.state, State::Failed(_)) || !may_read(call, path) {
        return Ok(None);
    }
    let reading = call.fs.node.salvage(of);
    let bytes = call.wait(path, Awaited::Cluster, reading.survivor()).await?.map(|it| it.bytes);
    Ok(bytes.ok().map(|bytes| Remains { reading, bytes }))
}

/// Its handle may have been passed to a listed reader.
pub(crate) fn opened<'f>(call: &Call, file: &'f OpenFile) -> Option<&'f Remains> {
    file.remains.get().map(|it| &**it).filter(|_| may_read(call, &file.named.path()))
}

pub(crate) async fn read(
    call: &Call,
    (path, remains): (&Name, &Remains),
    ReadRequest { offset, len, for_cache, .. }: ReadRequest,
) -> Result<Vec<u8>> {
    if for_cache && offset > remains.bytes {
        // Read-ahead. The kernel would take a short answer for the end of the file.
        return Err(Why::Plain(libc::EINVAL).at(path));
    }
    let len = remains.bytes.saturating_sub(offset).min(len as u64) as usize;
    let bytes =
        call.wait(path, Awaited::Bytes, remains.reading.read_vec(offset, len, false)).await?;
    bytes.map_err(|error| Why::from(error).at(path))
}
