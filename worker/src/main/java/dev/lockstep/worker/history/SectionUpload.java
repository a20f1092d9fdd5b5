package dev.lockstep.worker.history;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.storage.ObjectClient;
import java.util.ArrayList;
import java.util.List;

/** The upload of one section, which can be canceled. */
final class SectionUpload implements ObjectClient.WriteObserver {
    private final HistorySection section;
    private final BlobKind kind;
    private final ObjectClient access;
    private final Runnable fullDisksListener;
    private final List<BlobId> writtenBlobs = new ArrayList<>();

    /** Runs {@code fullDisksListener} about once a second while the log nodes refuse the section for lack of space. */
    SectionUpload(HistorySection section, BlobKind kind, ObjectClient blobs, Runnable fullDisksListener) {
        this.section = section;
        this.kind = kind;
        this.access = blobs.createSibling();
        this.fullDisksListener = fullDisksListener;
    }

    void startUpload(Runnable successListener) {
        access.setWriteObserver(this);
        section.upload(access, kind, successListener);
    }

    /** Stops writing, and returns the blobs written so far, which nothing refers to. */
    List<BlobId> cancelUpload() {
        access.close();
        return writtenBlobs;
    }

    List<BlobId> getWrittenBlobs() {
        return writtenBlobs;
    }

    HistorySection getSection() {
        return section;
    }

    BlobKind getKind() {
        return kind;
    }

    @Override
    public void handleWrite(BlobId blob) {
        writtenBlobs.add(blob);
    }

    @Override
    public void handleFullDisks() {
        fullDisksListener.run();
    }
}
