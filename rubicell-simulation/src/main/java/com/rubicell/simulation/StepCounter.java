package com.rubicell.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Measures computation deterministically, in steps. A step is a call of a method, or an iteration
 * of a loop, in a dispatch replica's classes. Those of the JDK and of libraries take no step.
 *
 * <p>Only the copies of classes that a {@link Loader} defines count steps. Each loader has its own
 * counter, which one thread may use.
 */
public final class StepCounter {
  private static final List<String> COUNTED_PREFIXES =
      List.of("com.rubicell.dispatch.", "com.rubicell.consensus.", "com.rubicell.model.");

  private static long stepCount;

  private StepCounter() {}

  /** The counted classes call it. */
  public static void countStep() {
    stepCount++;
  }

  static long getStepCount() {
    return stepCount;
  }

  /** Defines its own copy of each of the project's classes. */
  static final class Loader extends ClassLoader {
    private final ClassFile classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(getParent()).cached()));

    Loader() {
      super(StepCounter.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolves) throws ClassNotFoundException {
      if (!name.startsWith("com.rubicell.")) {
        return super.loadClass(name, resolves);
      }
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
        if (input == null) {
          throw new ClassNotFoundException(name);
        }
        byte[] bytes = input.readAllBytes();
        if (COUNTED_PREFIXES.stream().anyMatch(name::startsWith)) {
          bytes =
              classFile.transformClass(
                  classFile.parse(bytes),
                  ClassTransform.transformingMethodBodies(
                      CodeTransform.ofStateful(CountingTransform::new)));
        }
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }
  }

  /** Counts a step at the start of a method, and before each backward branch. */
  private static final class CountingTransform implements CodeTransform {
    private final Set<Label> earlierLabels = new HashSet<>();

    @Override
    public void atStart(CodeBuilder code) {
      addCall(code);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      if (element instanceof LabelTarget target) {
        earlierLabels.add(target.label());
      } else if (element instanceof BranchInstruction branch
          && earlierLabels.contains(branch.target())) {
        addCall(code);
      }
      code.with(element);
    }

    private static void addCall(CodeBuilder code) {
      code.invokestatic(
          ClassDesc.of(StepCounter.class.getName()), "countStep", ConstantDescs.MTD_void);
    }
  }
}
