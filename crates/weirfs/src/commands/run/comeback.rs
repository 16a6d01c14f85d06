//! A `weir run` outlasts a server that comes back: before its command has started, or if it handles errors.

use std::io::{BufReader, Write};

use anyhow::{Result, anyhow};

use super::{Server, unanswered};
use crate::comeback::{Gone, dial};
use crate::task::opening::Opening;
use crate::task::{Begin, Begun, sight};
use crate::text;

/// A server that hangs up on so many first lines in a row will not answer the next either.
const MOST_HANG_UPS: u32 = 5;

impl Server<'_> {
    pub(super) fn begin(&mut self, begin: Begin) -> Result<Begun> {
        // A claim has been lost with the server that gave it.
        let mut tries = if begin.launch.claim.is_none() && begin.joins.is_none() {
            0..MOST_HANG_UPS
        } else {
            0..0
        };
        let begun: Result<Begun, String> = loop {
            match self.send(&Opening::new(&begin)).and_then(|()| self.answer(None)) {
                Err(error) if error.is::<Gone>() && tries.next().is_some() && self.redial() => {}
                answer => break answer.map_err(unanswered)?,
            }
        };
        let begun = begun.map_err(|refusal| anyhow!(refusal))?;
        self.attempt = begun.attempt;
        self.comeback = begun.may_come_back.then_some(Begin { comes_back: true, ..begin });
        Ok(begun)
    }

    fn redial(&mut self) -> bool {
        self.line.clear();
        dial(self.node).map(|socket| self.socket = BufReader::new(socket)).is_ok()
    }

    /// Whether it has asked the next server to take the task. It waits only for that one to listen.
    pub(super) fn come_back(&mut self) -> bool {
        let Some(begin) = self.comeback.clone().filter(|_| !self.has_said_stop) else {
            return false;
        };
        self.is_coming_back = self.redial();
        if self.is_coming_back {
            // A server that has gone again shows in what is read.
            _ = self.send(&Opening::new(begin));
        }
        self.is_coming_back
    }

    pub(super) fn has_come_back(&mut self, begun: Result<Begun, String>) {
        self.is_coming_back = false;
        self.line.clear();
        let told = match begun {
            Ok(begun) => {
                self.attempt = begun.attempt;
                self.comeback.take_if(|_| !begun.may_come_back);
                _ = sight::lend(&self.node.data_dir);
                "the task goes on; any file that it had not committed has failed".into()
            }
            Err(refusal) => {
                self.comeback = None;
                _ = self.socket.get_ref().shutdown(std::net::Shutdown::Both);
                format!("the task cannot go on: {}", text::printable(&refusal))
            }
        };
        // The command goes on, though nobody reads this.
        _ = writeln!(
            std::io::stderr(),
            "weir: node {} was lost and is back, and {told}",
            self.node.name
        );
    }
}
