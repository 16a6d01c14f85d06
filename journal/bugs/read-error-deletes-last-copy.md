# A passing read error deleted both copies

**How it showed.** A moment of `EIO` from a shared disk made both holders give up intact copies.

**Cause.** Any failure to read a copy back, and to mend it, gave it up.

**Fix.** A copy is given up only once the other holder has read all of its own back, and has it on disk if this one was. A holder that doubts its own copy vouches for nothing, so two cannot release each other. A first version failed a read if one more piece turned out damaged after the mending; the read goes round again.
Damaged copies now stay listed, so each read of one asked its holders for 3 s before it failed, and a pass over a damaged night took minutes. A read fails once every holder has twice said that it cannot read its copy.
Such a file was no longer counted as lost either, so nothing told the operator what a drain was waiting for. `weir status` names it as a problem.

**Tests.** `copies damage::an_error_that_passes_costs_no_copy`, `a_reader_soon_stops_asking_holders_that_cannot_read_their_copies` and `status_names_a_file_that_holds_up_a_drain_because_no_holder_can_read_it`.

**Cost.** A new message, `Verify`.
