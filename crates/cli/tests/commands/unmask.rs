//! What a provider needs for `compact` proofs gives the owner its file back.

use std::io::Read;

use proofledger_types::compact::FileKeys;

use crate::harness::WorkingDirectory;

#[test]
fn output_of_commitment_restores_the_file_from_its_masked_leaves() {
    for size_bytes in [0, 33, (1 << 20) + 5] {
        let directory = WorkingDirectory::new();
        let contents = Vec::from_iter((0..size_bytes).map(|index| (index % 251) as u8));
        directory.write_file("file", &contents);
        let table = directory.run_command("commitment file");
        assert!(
            table.starts_with("commitment,size_bytes,file,mask_key,unkeyed_commitment\n"),
            "{table}"
        );
        let mask_key = table.trim_end().rsplit(',').nth(1).unwrap();

        let (keys, _) = FileKeys::derive(&contents[..]).unwrap();
        let leaves = keys.read_leaves(0, usize::MAX, |_, bytes| (&contents[..]).read_exact(bytes));
        let mut masked = leaves.unwrap().into_flattened();
        directory.write_file("masked", &masked);
        let command = format!("unmask masked --mask-key {mask_key} --size-bytes {size_bytes}");
        directory.run_command(&format!("{command} --output restored"));
        assert!(directory.read_file("restored") == contents);
        directory.assert_error(&format!("{command} --output file"), "cannot create file");

        if size_bytes > 0 {
            masked[size_bytes - 1] ^= 1;
            directory.write_file("masked", &masked);
            directory.assert_error(&format!("{command} --output other"), "does not hold");
            directory.write_file("masked", &masked[..size_bytes - 1]);
            directory.assert_error(&format!("{command} --output other"), "cannot read");
            assert!(!directory.get_path("other").exists());
        }
    }
}
