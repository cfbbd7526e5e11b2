# U3: huge pages in the gateway's cache are no bug

**Suspected by** an independent model-run test of the platform assumptions: `MemoryFile` probes for huge pages once, so after a later
change of `shmem_enabled`, punching a slot could zero bytes that a socket still holds.

**Read, not run**, because the setting is machine-wide. Linux's `truncate_inode_partial_folio` zeroes a folio in place only if the hole
covers a part of it. A folio that lies wholly in the hole is removed from the file, and freed after its last reference.
`remove_slot_pages` always punches a whole slot of 2 MiB at a multiple of 2 MiB. Folios are aligned to their size, and the probe
accepts only base pages of 4 KiB, with which a folio of shared memory has at most 2 MiB. So no hole covers a part of a folio, whatever
the setting is later. The probe only avoids spending 2 MiB on a smaller entry.
