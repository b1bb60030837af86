//! `proofledger completions`.

use std::io::Write;

use anyhow::Result;
use clap::{Args, CommandFactory};
use clap_complete::Shell;

/// Print the script that completes commands and options in a shell
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger completions bash > ~/.local/share/bash-completion/completions/proofledger
  proofledger completions zsh > /usr/local/share/zsh/site-functions/_proofledger
  proofledger completions fish > ~/.config/fish/completions/proofledger.fish")]
pub struct CompletionsArguments {
    /// The shell that will read the script
    shell: Shell,
}

impl CompletionsArguments {
    pub fn run(self) -> Result<()> {
        // The generator panics if a write fails.
        let mut script = Vec::new();
        let mut command = crate::Arguments::command();
        clap_complete::generate(self.shell, &mut command, "proofledger", &mut script);
        Ok(crate::output::Stdout.write_all(&script)?)
    }
}
