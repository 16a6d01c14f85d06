//! Runs the core's [`Standby`] on a thread and connections of its own. It never takes the core's mutex.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use weir_core::{Input, Standby, StandbyEffect};
use weir_net::{Lane, Net};

use crate::clock;
use crate::links::Links;
use crate::shell::{Shell, nanoseconds};
use crate::tasks::Tasks;

pub(crate) struct StandbyThread {
    pub links: Arc<Links>,
    shell: Arc<Shell>,
}

impl StandbyThread {
    pub fn start(shell: Arc<Shell>, net: Net, tasks: &Tasks) -> io::Result<Arc<Self>> {
        let tasks = tasks.on_one_urgent_thread("standby")?;
        let thread = Arc::new_cyclic(|this: &Weak<Self>| {
            let this = this.clone();
            // A link that breaks is the core's business, and it has links of its own to tell it.
            let hear = move |input| {
                if let (Input::Message { from, message }, Some(this)) = (input, this.upgrade()) {
                    this.carry_out(this.standby().handle(clock::steady(), from, message));
                }
            };
            Self { links: Links::new(net, Lane::Standby, tasks.clone(), hear), shell }
        });
        tasks.spawn(thread.clone().run(clock::Alarm::on(&tasks.runtime)?));
        Ok(thread)
    }

    fn standby(&self) -> &Standby {
        &self.shell.standby
    }

    async fn run(self: Arc<Self>, mut alarm: clock::Alarm) {
        loop {
            let (effects, wake_at) = self.standby().wake(clock::steady());
            self.carry_out(effects);
            alarm.until(wake_at).await;
        }
    }

    fn carry_out(&self, effects: Vec<StandbyEffect>) {
        for effect in effects {
            match effect {
                StandbyEffect::Send { to, message } => self.links.send(to, &message),
                StandbyEffect::Tell(input) => self.shell.input_later(input),
                StandbyEffect::Renewed => {
                    let until_ns = nanoseconds(self.standby().lease_until());
                    // Only the core can have a node start serving.
                    let extend = |old_ns: u64| (old_ns > 0).then(|| old_ns.max(until_ns));
                    let serving = &self.shell.serving_until_ns;
                    if serving.fetch_update(Ordering::AcqRel, Ordering::Acquire, extend).is_ok() {
                        self.shell.was_renewed.store(true, Ordering::Release);
                        self.shell.poll_due.notify_one();
                        self.shell.roster_changes.send_replace(());
                    }
                }
            }
        }
    }
}
